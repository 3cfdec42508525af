// What this machine can hold, and where a run keeps its files.
#pragma once

#include <filesystem>

#include "bench/load/scenario.h"

namespace freezeframe::bench {

// Tidewater's scenario, scaled to this machine's cores and memory.
Scenario largest_even_load();

// A new folder for one run, which is removed with this object unless it is kept.
class Scratch {
 public:
  // Under `parent`; or, if that is empty, on tmpfs if there is room and else among the temporary
  // files. Fails with `no_space` if the scenario's logs would not fit.
  static Result<std::unique_ptr<Scratch>> create(const std::filesystem::path& parent,
                                                 const Scenario& scenario);

  // Among the temporary files, for a run whose nodes are elsewhere.
  static Result<std::unique_ptr<Scratch>> create();
  ~Scratch() { remove(); }

  const std::filesystem::path& path() const { return path_; }
  void keep();  // And says where.
  void remove() const;

 private:
  static Result<std::unique_ptr<Scratch>> create_in(const std::filesystem::path& place);
  explicit Scratch(std::filesystem::path path) : path_(std::move(path)) {}

  std::filesystem::path path_;
  bool kept_ = false;
};

}  // namespace freezeframe::bench
