// A writer's spans in doubt that the catalogue may lack. With a spool they wait beside it, so that
// they outlast a kill. docs/stored-formats.md has the bytes.
#pragma once

#include <filesystem>
#include <set>

#include "admin/admin.h"
#include "freezeframe/gateway.h"
#include "gateway/clock/clocked_source.h"

namespace freezeframe::gateway {

class KeptDoubts {
 public:
  KeptDoubts(const GatewayOptions& options, Admin& admin);

  void add(const std::vector<ClockDoubt>& doubts);

  // True if all that it has been given would now outlast a kill.
  bool store();

  // Gives the directory these, and any that the slot's other runs have left. True if it has all.
  bool tell();

 private:
  void read_files();

  Admin& admin_;
  std::string dataset_;
  std::filesystem::path stem_;  // Empty with no spool.
  std::vector<ClockDoubt> untold_;
  std::vector<ClockDoubt> unstored_;       // Of those.
  std::set<std::filesystem::path> files_;  // That have the rest. None ever changes.
};

}  // namespace freezeframe::gateway
