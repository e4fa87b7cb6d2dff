"""Agreement on the root pointer and the leader: the metadata stores and the witnesses."""
