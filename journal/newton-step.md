# A Newton step on the frequent features
