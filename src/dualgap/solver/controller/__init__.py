"""The leader's choices. None can make a certificate false; a bad one only costs rounds."""
