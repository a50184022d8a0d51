"""What a host keeps and serves, so that a lost worker's momentum can be got back."""
