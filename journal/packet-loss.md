# How does a step keep its speed when every link loses packets?

Question for real machines: in namespaces BBR takes three times as long as CUBIC for a step's rounds, and four cores for 16 machines hide
what a nudge costs. Which congestion control, which least RTO and which wait before a nudge are best on 16 machines with their own cores?

Second question: do twin connections keep 80% of the four-round step there without a least RTO, and with which patience?

Third question: those machines had a quarter of their time stolen, and no whole job ran with losses. Does a job keep 80%, and does Reno beat BBR there?
