# The heap over 14 market days
