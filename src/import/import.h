// Loads recordings into an archive. docs/importing.md is the guide.
#pragma once

#include <functional>

#include "formats/recording.h"

namespace freezeframe {

struct ImportOptions {
  std::string dataset;  // Created as an archive if need be.
  // Lets later runs add files. Off, since an open archive cannot be read. Turn it on for all but
  // the last run of a load. No gain in speed was measured. See journal/reading-field-files.md.
  bool keep_open = false;  // Otherwise the archive is finished, and so readable and final.
  // The user has said that the files are of one sensor, so they may overlap in time.
  // Off, since two devices' files would be merged unseen. `--sensor` turns it on, for one device's
  // overlapping logs. It has no measured gain. See journal/bugs/a-changed-file-was-stored-twice.md.
  bool one_source = false;
  bool has_spools = false;  // Those give their sensors' present names.
  // Of an amendment: the user has said that values are in their sensors' units, where only one of
  // the two states any.
  bool same_units = false;
  // Of an amendment: the user has said that the times are right, though a sensor's clock is not.
  bool true_times = false;
  // Of an amendment: the user has said that no gateway will send the records that are missing.
  bool no_backlog = false;
  // Of an archive's sensors, in place of what their files state or show. Zero is no rate.
  std::optional<double> rate;

  // Called before an archive is changed, with what had to be guessed, if anything.
  std::function<void(const std::vector<std::string>&)> on_guesses;

  // Called on the importing thread, with the rows that are saved so far and their total.
  std::function<void(std::uint64_t saved, std::uint64_t total)> on_progress;
};

struct ImportReport {
  struct Part {
    std::string sensor;
    std::string origin;
    std::size_t channels = 0;
    std::uint64_t rows = 0;
    std::uint64_t shared_times = 0;  // Rows with the time of an earlier one. All are kept.
    Instant first;
    Instant last;
  };

  std::vector<Part> parts;  // One for each recording.
  std::vector<std::string> notes;
  std::uint64_t rows = 0;
  std::uint64_t already_saved = 0;  // Of those, by an earlier run. They are not stored twice.
  std::uint64_t unseen = 0;  // Left out of an amendment, since their records may have expired.
  std::optional<Instant> revision;  // Of an amendment that added rows: the first to have them all.
};

// Reads one input. If the inputs do not fit in memory together, it is called a second time.
using ImportSource = std::function<Result<formats::Contents>()>;

// The origin of a recording that gives none.
constexpr const char* unnamed_origin = "the table";

// Reads it, and checks each recording by itself.
Result<formats::Contents> load_checked(const ImportSource& source);

// Fails if the table's PMUs would become new sensors, though the dataset has the whole table as
// one.
Result<> check_split_is_new(const formats::Recording& recording, const Dataset& dataset);

// Blocks. Every input is read and checked before the cluster is changed, so a bad one leaves the
// archive as it was. After any other failure, the same call again completes the import. Fails with
// `unsafe` if the dataset is live or finished, or cannot be finished since another import is not.
Result<ImportReport> import_sources(const std::string& cluster_file,
                                    const std::vector<ImportSource>& sources,
                                    const ImportOptions& options);

// The same, for tables that are in memory already.
Result<ImportReport> import_recordings(const std::string& cluster_file,
                                       std::vector<formats::Recording> recordings,
                                       const ImportOptions& options);

}  // namespace freezeframe
