//! `synth`.

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use skyweave_formats::Table;

use crate::Folder;

fn rows(folder: &Folder, name: &str) -> RecordBatch {
    let table = Table::open(folder.path(name)).unwrap();
    let batches: Vec<_> = table.read().unwrap().map(Result::unwrap).collect();
    concat_batches(&table.schema(), &batches).unwrap()
}

#[test]
fn the_parts_of_a_sky_share_a_folder_and_add_up_to_it() {
    let folder = Folder::new();
    // Large enough for the whole, and each part, to need several files.
    let sky = "synth sky --scale 0.0021 --seed 5";
    folder.succeed(&format!("{sky} whole"));
    folder.succeed(&format!("{sky} parts --part 1/2"));
    folder.succeed(&format!("{sky} parts --part 0/2"));
    assert_eq!((folder.list("whole/optical").len(), folder.list("parts/optical").len()), (3, 4));
    for name in ["optical", "infrared"] {
        assert!(rows(&folder, &format!("whole/{name}")) == rows(&folder, &format!("parts/{name}")));
    }
    folder.fail(&format!("{sky} parts"), 2, &["parts/optical/part-", "another sky"]);
}

#[test]
fn a_night_is_listed_in_its_schedule_and_sees_the_sky_of_its_seed() {
    let folder = Folder::new();
    // Sparse, so that few detections find a source by chance.
    let patch = "--scale 1 --cone 0,-60,1";
    folder.succeed(&format!("synth sky same {patch} --seed 5"));
    folder.succeed(&format!("synth sky other {patch} --seed 6"));
    folder.succeed(&format!("synth night night {patch} --seed 5 --night 3 --visits 2"));
    assert_eq!(folder.list("night"), ["_schedule.csv", "visit-0000.parquet", "visit-0001.parquet"]);

    let detections = rows(&folder, "night/visit-0001.parquet").num_rows();
    let schedule = folder.read("night/_schedule.csv");
    assert!(schedule.contains("\nseed-5-night-3-visit-1,visit-0001.parquet,18.0,"), "{schedule}");
    assert!(schedule.ends_with(&format!(",{detections}\n")));
    let stored = folder.succeed("ingest night night --store store").json();
    assert_eq!(stored["rows"], rows(&folder, "night/visit-0000.parquet").num_rows() + detections);
    let matched = |sky| {
        let arguments = format!("match night/visit-0001.parquet {sky}/optical -r 0.4 -k 1");
        folder.succeed(&arguments).rows().len()
    };
    assert!(matched("same") > detections * 4 / 5 && matched("other") < detections / 50);
}

#[test]
fn a_night_is_not_written_among_the_visits_of_a_longer_one() {
    let folder = Folder::new();
    let night = "synth night night --scale 0.001 --visits";
    folder.succeed(&format!("{night} 2"));
    folder.succeed(&format!("{night} 2"));
    let schedule = folder.read("night/_schedule.csv");
    folder.fail(&format!("{night} 1"), 2, &["night/visit-0001.parquet", "another night"]);
    assert_eq!((folder.list("night").len(), folder.read("night/_schedule.csv")), (3, schedule));
}
