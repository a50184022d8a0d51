# A step in four rounds

Question for real machines: what do four rounds of about 10 MB take on 16 tunnelled links, and which wait is then the longest?
One computer cannot tell, since its hosts share 32 cores and its links have no tail.
Second question: do threads that stay awake between passes, smaller batches or two levels shorten a step on virtual machines, on 16 and on 64 of them?
Third question: is the slowest host's input phase shorter if trailing work waits until its sums are sent?
Fourth question: with all that, where does a step of 60M parameters wait, and one of three iterations?
