# Pipeline schedules, uneven experts and memory
