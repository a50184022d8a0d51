/* What Python may call in linear.c. Matrices are contiguous, and `weight` is (outputs, inputs). */

/* y = x * transpose(weight) + bias, then a ReLU if asked. `bias` may be null. */
Status forward(const float *x, End x_end, const float *weight, End weight_end, const float *bias, End bias_end,
               float *y, End y_end, size_t rows, size_t inputs, size_t outputs, int relu);

/* dx = dy * weight, and zero wherever `relu_output` (shaped like dx; may be null) is zero. */
Status backward(const float *dy, End dy_end, const float *weight, End weight_end, const float *relu_output,
                End relu_output_end, float *dx, End dx_end, size_t rows, size_t inputs, size_t outputs);

/* One of a stack of linear layers with a ReLU between each two. */
typedef struct {
    size_t inputs, outputs;
    ptrdiff_t weight, bias; /* places in the model; a negative one means no bias */
    float *y, *y_end, *dy, *dy_end; /* (rows, outputs) */
    float *bias_gradient, *bias_gradient_end;
} Layer;

/* Both passes, which fill every layer's arrays and `loss`. A label that is no class is MALFORMED. */
Status differentiate_stack(const Layer *layers, End layers_end, size_t count, const float *model, End model_end,
                           const float *x, End x_end, const int64_t *labels, End labels_end, size_t rows,
                           double *loss, End loss_end);
