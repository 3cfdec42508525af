// What a gateway's file was run as before. Its slot, spool and dataset say where records wait and
// whose a sensor is, so a change to them must not make it a stranger to its former self.
// docs/stored-formats.md has the format of the notes.
#pragma once

#include <set>

#include "devices/settings.h"
#include "freezeframe/gateway.h"
#include "runtime/descriptor.h"

namespace freezeframe::devices {

class FormerRuns {
 public:
  // Reads the notes of this file's runs that have ended, and leaves one of this run.
  FormerRuns(const GatewaySettings& settings, std::string cluster);

  // The names that this gateway has had in this dataset, with the present one.
  std::set<std::string> gateways() const;

  // Those of `WaitingFiles`, with its own last.
  std::vector<std::filesystem::path> waiting_folders() const;

  // These are as it was before this run. Whether any run has had the dataset's catalogue; whether
  // no spool was left; and whether one is known to have been removed, or its folder of records.
  bool had_dataset() const { return had_dataset_; }
  bool left_no_spool() const { return left_no_spool_; }
  bool spool_was_removed() const { return spool_was_removed_; }

  // Whether a run of this file in another cluster was killed.
  bool was_killed_elsewhere() const;

  // Call it just before the gateway opens its spool.
  void take_over_spools() const;

  // A sentence for each folder of records, in a spool that it knows of, that no gateway is sending.
  std::vector<std::string> describe_unsent() const;

 private:
  struct Run {
    std::string file;
    std::string spool;
    std::string cluster;
    std::string dataset;
    std::string slot;
    std::string gateway;

    std::filesystem::path waiting_folder() const;
    GatewayOptions options() const { return {.dataset = dataset, .slot = slot, .spool = spool}; }
  };

  void look_for_spools();
  Result<> leave_note(const std::filesystem::path& path);
  bool continues(const Run& former) const;

  Run own_;
  std::vector<Run> former_;
  bool had_dataset_ = false;
  bool left_no_spool_ = true;
  bool spool_was_removed_ = false;
  Descriptor lock_;  // On its note, for as long as it runs.
};

}  // namespace freezeframe::devices
