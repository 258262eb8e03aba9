"""Two lone quotes swallow the rows between them if a rule of dashes lies there too."""

from tests.known_issues._scene import play, stored_csv


def stands(folder):
    rule = "------------\n"
    text = f'id|ra|dec|u\n{rule}1|1.5|2.5|"\n{rule}2|1.5|2.5|x\n3|1.5|2.5|"\n4|1.5|2.5|y\n'
    return len(stored_csv(folder, text)) not in (0, 4)


if __name__ == "__main__":
    play(stands)
