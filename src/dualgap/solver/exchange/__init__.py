"""What a worker and a shard send each other. It covers only the features of the worker's rows."""
