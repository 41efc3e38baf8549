# One frame for a connection
