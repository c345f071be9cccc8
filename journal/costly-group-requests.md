# What a group's request may cost
