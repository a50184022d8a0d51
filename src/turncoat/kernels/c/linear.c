/* A linear layer and its loss at small batches.
 *
 * With few rows, the cost of a product is reading the weights. A general matrix library first copies
 * them into its own layout; here they are streamed once, where they lie, and the few rows are
 * rearranged instead. Every sum has one fixed order, whatever the instruction set.
 */

#include <stdlib.h>

#define LINE_BYTES 64
#define GROUP 8 /* rows of the batch that share one pass over the weights */

#define KERNELS "linear_kernels.h"
#include "each_isa.h"

/* Room for the rows of a batch, in groups, with the vectors of a group's rows interleaved. Rows that
 * lay a multiple of 4 KiB apart would otherwise evict each other from the cache. */
static float *zeroed_groups(size_t rows, size_t columns) {
    size_t bytes = (rows + GROUP - 1) / GROUP * group_size(columns) * sizeof(float);
    float *groups = aligned_alloc(LINE_BYTES, bytes);
    return groups ? memset(groups, 0, bytes) : NULL;
}

Status forward(const float *x, End x_end, const float *weight, End weight_end, const float *bias, End bias_end,
               float *y, End y_end, size_t rows, size_t inputs, size_t outputs, int relu) {
    REQUIRE(HOLDS(x, rows, inputs) && HOLDS(weight, outputs, inputs) && IS_NULL_OR_HOLDS(bias, outputs) && HOLDS(y, rows, outputs));
    float *groups = zeroed_groups(rows, inputs);
    if (!groups) return NO_MEMORY;
    DISPATCH(forward)(x, weight, bias, y, rows, inputs, outputs, relu, groups);
    free(groups);
    return DONE;
}

Status backward(const float *dy, End dy_end, const float *weight, End weight_end, const float *relu_output,
                End relu_output_end, float *dx, End dx_end, size_t rows, size_t inputs, size_t outputs) {
    REQUIRE(HOLDS(dy, rows, outputs) && HOLDS(weight, outputs, inputs));
    REQUIRE(IS_NULL_OR_HOLDS(relu_output, rows, inputs) && HOLDS(dx, rows, inputs));
    float *groups = zeroed_groups(rows, inputs);
    size_t *live = malloc(outputs * sizeof *live);
    Status status = groups && live ? DONE : NO_MEMORY;
    if (status == DONE) DISPATCH(backward)(dy, weight, relu_output, dx, rows, inputs, outputs, groups, live);
    free(groups);
    free(live);
    return status;
}

static void sum_rows(const float *matrix, float *sums, size_t rows, size_t columns) {
    memset(sums, 0, columns * sizeof *sums);
    for (size_t row = 0; row < rows; row++)
        for (size_t column = 0; column < columns; column++) sums[column] += matrix[row * columns + column];
}

#define LN_2 0.6931471805599453
#define SERIES_TERMS 16
#define LEAST_EXPONENT -60.0 /* smaller probabilities count as zero, which keeps subnormal numbers out */

/* The C library's exp and log differ between machines in the last bit. These use only + - * /. */
static double exp_of_nonpositive(double x) {
    if (!(x >= LEAST_EXPONENT)) return isnan(x) ? x : 0;
    double halvings = floor(x / LN_2 + 0.5), rest = x - halvings * LN_2, sum = 1;
    for (int term = SERIES_TERMS; term > 0; term--) sum = 1 + sum * (rest / term);
    return ldexp(sum, (int)halvings);
}

static double log_of_positive(double x) {
    int exponent = 0;
    double mantissa = frexp(x, &exponent), ratio = (mantissa - 1) / (mantissa + 1), sum = 0;
    for (int term = SERIES_TERMS; term >= 0; term--) sum = sum * ratio * ratio + 1.0 / (2 * term + 1);
    return 2 * ratio * sum + exponent * LN_2;
}

/* Returns the mean cross-entropy, and writes its gradient by the logits. */
static double cross_entropy(const float *logits, const int64_t *labels, float *gradient, size_t rows, size_t classes) {
    double loss = 0;
    for (size_t row = 0; row < rows; row++, logits += classes, gradient += classes) {
        double largest = logits[0], total = 0;
        for (size_t k = 1; k < classes; k++) largest = logits[k] > largest ? logits[k] : largest;
        for (size_t k = 0; k < classes; k++) total += gradient[k] = (float)exp_of_nonpositive(logits[k] - largest);
        for (size_t k = 0; k < classes; k++)
            gradient[k] = (float)((gradient[k] / total - ((int64_t)k == labels[row])) / rows);
        loss += log_of_positive(total) - (logits[labels[row]] - largest);
    }
    return loss / rows;
}

static int layer_fits(const Layer *layer, const float *model, End model_end, size_t rows) {
    return HOLDS(model, layer->weight) && (layer->bias < 0 || HOLDS(model, layer->bias)) &&
           HOLDS(layer->dy, rows, layer->outputs) && HOLDS(layer->bias_gradient, layer->outputs);
}

/* `forward` and `backward` require the rest. */
Status differentiate_stack(const Layer *layers, End layers_end, size_t count, const float *model, End model_end,
                           const float *x, End x_end, const int64_t *labels, End labels_end, size_t rows,
                           double *loss, End loss_end) {
    REQUIRE(count && HOLDS(layers, count) && HOLDS(labels, rows) && HOLDS(loss, 1));
    for (size_t at = 0; at < count; at++)
        REQUIRE(layer_fits(layers + at, model, model_end, rows) && (!at || layers[at].inputs == layers[at - 1].outputs));
    const Layer *last = layers + count - 1;
    if (!are_indexes(labels, rows, last->outputs)) return MALFORMED;
    for (const Layer *at = layers; at <= last; x = at->y, x_end = at->y_end, at++) {
        const float *bias = at->bias < 0 ? NULL : model + at->bias;
        Status status = forward(x, x_end, model + at->weight, model_end, bias, model_end, at->y, at->y_end, rows, at->inputs,
                                at->outputs, at != last);
        if (status) return status;
    }
    *loss = cross_entropy(last->y, labels, last->dy, rows, last->outputs);
    for (const Layer *at = last;; at--) {
        sum_rows(at->dy, at->bias_gradient, rows, at->outputs);
        if (at == layers) return DONE;
        Status status = backward(at->dy, at->dy_end, model + at->weight, model_end, at[-1].y, at[-1].y_end, at[-1].dy,
                                 at[-1].dy_end, rows, at->inputs, at->outputs);
        if (status) return status;
    }
}
