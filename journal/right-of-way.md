# Who gets the GIL while all cores wait?

From a step's last honest input to the first request for the next one, 32 Zen 3 cores waited 86 ms for one thread of the host.
NumPy gives up the GIL in every operation on over 500 values, and so does each kernel. Beside a busy loop the thread had to win it back a hundred times.
