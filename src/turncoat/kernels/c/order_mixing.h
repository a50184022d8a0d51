/* The plan of additions that gives the sums of many subsets of the rows.
 *
 * The order of a sum is fixed: four rows from left to right, then pairs of those groups up to a word
 * of 32 rows, then the words from left to right. Subsets have most of their sums of eight rows in
 * common, so the plan makes each once, in a table. Nothing is subtracted, so a huge row cannot touch
 * a sum that leaves it out. Values are scaled down by a power of two, so that no sum can overflow.
 */

#define WORD_BITS 32
#define GROUP_MASK 0xf
#define BYTE_BITS 8
#define WORD_BYTES (WORD_BITS / BYTE_BITS)
#define PATTERNS (1 << BYTE_BITS)
#define TABLE_WORDS 2 /* whose sums are in the table together. Those of more leave the first-level cache */
#define TABLE_ROWS (TABLE_WORDS * WORD_BITS)
#define TABLE_SIZE (TABLE_WORDS * WORD_BYTES * PATTERNS) /* zero, the rows, and their sums */

/* Places in a table or a strip count 8 bytes, which an address scales for free. */
typedef uint16_t place;
#define PLACE_BITS 16
#define PLACE_BYTES 8
#define PLACE_OF(index) ((place)((index) * (LANES * sizeof(float) / PLACE_BYTES)))
_Static_assert(PLACE_OF(MOST_ROWS - 1) / PLACE_OF(1) == MOST_ROWS - 1, "each subset has a place");

struct subsets {
    const uint32_t *words; /* (slices, words, count) */
    int64_t slice_stride, count;
};

/* What one table adds to one subset. */
struct __attribute__((packed)) term {
    uint32_t pairs[TABLE_WORDS][2]; /* the places of its bytes' sums, two to a load, which limits mixing */
    place subset;
};

struct table_plan {
    place additions[TABLE_SIZE][2]; /* each makes the next entry of the table */
    struct term *terms;
    int addition_count, term_count;
};

/* Where a kernel's strips come from: a block's rows, or the means of subsets of them. */
struct source {
    const struct block *block;
    const struct subsets *subsets;
    struct tile tile;
    strip decoded; /* the rows that are mixed */
    const uint32_t *planned; /* the subsets that the following are for */
    struct table_plan *plans;
    float *divisors, (*table)[LANES], shrink;
    int32_t *twins; /* for each subset, the first that equals it. Only those are added up */
    int64_t word_count;
};

static void close_source(struct source *source) {
    free(source->tile.values);
    free(source->decoded);
    free(source->table);
}

static int open_source(struct source *source, const struct block *block, const struct subsets *subsets) {
    *source = (struct source){block, subsets, allocate_tile(block)};
    if (!subsets) return source->tile.values ? 0 : -1;
    source->decoded = allocate(block->rows * sizeof *source->decoded);
    int64_t count = subsets->count, words = source->word_count = (block->rows + WORD_BITS - 1) / WORD_BITS;
    int64_t tables = (words + TABLE_WORDS - 1) / TABLE_WORDS;
    source->table = allocate(TABLE_SIZE * sizeof *source->table + tables * sizeof *source->plans +
                             count * (sizeof(float) + sizeof(int32_t) + tables * sizeof(struct term)));
    if (!source->tile.values || !source->decoded || !source->table) return close_source(source), -1;
    source->plans = (struct table_plan *)(source->table + TABLE_SIZE);
    source->divisors = (float *)(source->plans + tables);
    source->twins = (int32_t *)(source->divisors + count);
    for (int64_t k = 0; k < tables; k++)
        source->plans[k].terms = (struct term *)(source->twins + count) + k * count;
    memset(source->table[0], 0, sizeof *source->table);
    for (source->shrink = 1; source->shrink * block->rows >= 1;) source->shrink /= 2;
    return 0;
}

/* The place of the sum of the rows in `pattern`, of one byte of a table. `known` has those planned so far. */
static place plan_sum(struct table_plan *plan, int byte, unsigned pattern, place *known) {
    if (!pattern || known[pattern]) return known[pattern];
    int top = WORD_BITS - 1 - __builtin_clz(pattern);
    if (pattern == 1u << top) return PLACE_OF(1 + byte * BYTE_BITS + top);
    unsigned left = pattern & GROUP_MASK && pattern & ~GROUP_MASK ? pattern & GROUP_MASK : pattern ^ 1u << top;
    place addition[2] = {plan_sum(plan, byte, left, known), plan_sum(plan, byte, pattern ^ left, known)};
    memcpy(plan->additions[plan->addition_count], addition, sizeof addition);
    return known[pattern] = PLACE_OF(1 + TABLE_ROWS + plan->addition_count++);
}

static void plan_table(struct table_plan *plan, const uint32_t *bits, int words, const int32_t *twins,
                       int64_t count) {
    place known[TABLE_WORDS * WORD_BYTES][PATTERNS] = {{0}};
    plan->addition_count = plan->term_count = 0;
    for (int64_t i = 0; i < count; i++) {
        uint32_t any = 0;
        for (int word = 0; word < words; word++) any |= bits[word * count + i];
        if (!any || twins[i] != i) continue;
        struct term *term = plan->terms + plan->term_count++;
        *term = (struct term){.subset = PLACE_OF(i)};
        for (int byte = 0; byte < words * WORD_BYTES; byte++) {
            int word = byte / WORD_BYTES, within = byte % WORD_BYTES;
            unsigned pattern = bits[word * count + i] >> within * BYTE_BITS & (PATTERNS - 1);
            uint32_t sum = plan_sum(plan, byte, pattern, known[byte]);
            term->pairs[word][within / 2] |= sum << within % 2 * PLACE_BITS;
        }
    }
}

static int32_t first_equal_subset(const uint32_t *bits, int64_t words, int64_t count, int64_t subset) {
    int64_t telling = 0; /* a word in which most others differ */
    while (telling < words - 1 && !bits[telling * count + subset]) telling++;
    for (int64_t other = 0;; other++) {
        if (bits[telling * count + other] != bits[telling * count + subset]) continue;
        int64_t word = 0;
        while (word < words && bits[word * count + other] == bits[word * count + subset]) word++;
        if (word == words) return other;
    }
}

static void plan_slice(struct source *source, int64_t slice) {
    const uint32_t *bits = source->subsets->words + slice * source->subsets->slice_stride;
    int64_t count = source->subsets->count, words = source->word_count;
    if (bits == source->planned) return;
    source->planned = bits;
    for (int64_t i = 0; i < count; i++) {
        int members = 0;
        for (int64_t word = 0; word < words; word++) members += __builtin_popcount(bits[word * count + i]);
        source->divisors[i] = source->shrink * members;
        source->twins[i] = first_equal_subset(bits, words, count, i);
    }
    for (int64_t word = 0; word < words; word += TABLE_WORDS)
        plan_table(source->plans + word / TABLE_WORDS, bits + word * count, LEAST(TABLE_WORDS, words - word),
                   source->twins, count);
}
