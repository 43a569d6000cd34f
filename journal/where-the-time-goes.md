# Where the whole job's time goes

## 1. The question for 1,000 cores, before any speed work on 0.8.0

The model, the pricing and the choice of re-checks have all changed since the [last run at this size](whole-job-with-bounds.md), and no campaign has had its whole budget since.
One machine gives the work, in over an hour. It cannot say what a thousand cores wait for, which decides whether to make the work smaller or to change how it is handed out.
So: **how long does the job take, how much of that is work, and what do the workers wait for in the rest? What changes if the leader loses power?**
That takes two runs on 125 workers and five nodes of 8 cores, with two seeds, and one of `examples/16k.yaml` alone. Their logs are kept, to replay policies on and to judge fronts by.
