# Filling one write of the log while another is made
