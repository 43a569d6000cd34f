# DeepEP's own number of flows

A GPU had 16 flows to each other server, where DeepEP has 64 or 128 queue pairs for data. With 64, hashed expert traffic takes 4.50 s in place of 5.02 s.
