/* The small decisions on a matrix of squared distances. They need no vector instructions. */

Status unfold(const double *pairs, End pairs_end, int64_t rows, double *matrix, End matrix_end) {
    REQUIRE(HOLDS(matrix, rows, rows) && HOLDS(pairs, pair_index(rows, 0)));
    for (int64_t i = 0; i < rows; i++) {
        memcpy(matrix + i * rows, pairs + pair_index(i, 0), i * sizeof(double));
        matrix[i * rows + i] = 0;
        for (int64_t j = i + 1; j < rows; j++) matrix[i * rows + j] = pairs[pair_index(j, i)];
    }
    return DONE;
}

Status add_within(const double *matrix, End matrix_end, int64_t rows, const uint8_t *marks, End marks_end, int64_t count,
                  double *sums, End sums_end) {
    REQUIRE(rows <= MOST_ROWS && HOLDS(matrix, rows, rows) && HOLDS(marks, count, rows) && HOLDS(sums, count));
    double by_column[MOST_ROWS];
    for (int64_t set = 0; set < count; set++, marks += rows) {
        memset(by_column, 0, rows * sizeof *by_column);
        for (int64_t i = 0; i < rows; i++)
            if (marks[i])
                for (int64_t j = 0; j < i; j++) by_column[j] += matrix[i * rows + j];
        sums[set] = 0;
        for (int64_t j = 0; j < rows; j++) sums[set] += marks[j] ? by_column[j] : 0;
    }
    return DONE;
}

/* A row's window is the start of its distances in order, less the rows already chosen. Its score is
 * the window's sum, kept by subtracting, and added afresh before subtracting could cancel.
 */
#define CANCELLING 0x1p-8 /* of the score as last added */
#define SHORT_WINDOW 4 /* few distances can tie exactly, so these are always added afresh */

struct window {
    const double *distances;
    const int64_t *order;
    int64_t end;
    double score, added;
};

static void add_window(struct window *window, const uint8_t *chosen) {
    double sum = 0;
    for (int64_t rank = 0; rank < window->end; rank++)
        sum += chosen[window->order[rank]] ? 0 : window->distances[window->order[rank]];
    window->score = window->added = sum;
}

/* The row at `rank` has been chosen, and the window is one shorter: it loses that row, or its last. */
static void shrink(struct window *window, int64_t rank, double distance, const uint8_t *chosen) {
    if (rank >= window->end) distance = window->distances[window->order[--window->end]];
    while (window->end > 0 && chosen[window->order[window->end - 1]]) window->end--;
    window->score -= distance;
}

static int is_permutation(const int64_t *order, int64_t rows) {
    uint8_t is_seen[MOST_ROWS];
    memset(is_seen, 0, rows);
    for (int64_t rank = 0; rank < rows; rank++)
        if (!is_index(order[rank], rows) || is_seen[order[rank]]++) return 0;
    return 1;
}

/* Chooses `count` rows, each Krum's winner among those left, with one neighbour fewer each time.
 * `order` sorts each row of `matrix`. How it breaks ties makes no difference.
 */
Status select_in_turn(const double *matrix, End matrix_end, const int64_t *order, End order_end, int64_t rows,
                      int64_t neighbours, int64_t count, uint8_t *chosen, End chosen_end) {
    REQUIRE(rows <= MOST_ROWS && is_index(neighbours, rows) && count <= rows && HOLDS(chosen, rows));
    REQUIRE(HOLDS(matrix, rows, rows) && HOLDS(order, rows, rows));
    for (int64_t i = 0; i < rows; i++) REQUIRE(is_permutation(order + i * rows, rows));
    struct window *windows = allocate(rows * (sizeof *windows + rows * sizeof(uint16_t)));
    if (!windows) return NO_MEMORY;
    uint16_t *ranks = (uint16_t *)(windows + rows);
    for (int64_t i = 0; i < rows; i++) chosen[i] = 0;
    for (int64_t i = 0; i < rows; i++) {
        for (int64_t rank = 0; rank < rows; rank++) ranks[i * rows + order[i * rows + rank]] = rank;
        windows[i] = (struct window){matrix + i * rows, order + i * rows, neighbours + 1}; /* with itself */
        add_window(windows + i, chosen);
    }
    for (int64_t turn = 0; turn < count; turn++, neighbours--) {
        int64_t winner = -1;
        for (int64_t i = 0; i < rows; i++)
            if (!chosen[i] && (winner < 0 || windows[i].score < windows[winner].score)) winner = i;
        chosen[winner] = 1;
        for (int64_t i = 0; i < rows && neighbours > 0; i++) {
            if (chosen[i]) continue;
            struct window *window = windows + i;
            shrink(window, ranks[i * rows + winner], matrix[winner * rows + i], chosen);
            if (window->score < CANCELLING * window->added || neighbours <= SHORT_WINDOW)
                add_window(window, chosen);
        }
    }
    free(windows);
    return DONE;
}
