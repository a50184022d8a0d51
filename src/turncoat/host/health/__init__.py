"""What a host tells of its own speed, troubles and crashes."""
