// Gives the sources of many captures their sensors. One capture numbers namesakes in the order in
// which it heard them, which the next need not share.
#pragma once

#include <map>
#include <set>

#include "formats/recording.h"

namespace freezeframe {

class CapturedNames {
 public:
  // `dataset` may be null. With `any_rate`, its sensors' rates need not be their sources'.
  explicit CapturedNames(const Dataset* dataset, bool any_rate = false)
      : dataset_(dataset), any_rate_(any_rate) {}

  // Renames those of one file, and notes any change. The same file again gets the same names.
  // Fails if a source could be either of two sensors that gateways write, or if its values would
  // not mean what those of its sensor do.
  Result<> assign(formats::Contents& contents);

  // The other sensors that gateways have given to the source of one that has been assigned.
  std::vector<const Sensor*> kin_of(const formats::Recording& recording) const;

 private:
  enum class Match { none, possible, same_host };

  Match match(const std::string& name, const formats::Recording& given) const;
  std::optional<formats::Recording> find(const std::string& name) const;
  std::string find_renamed(const formats::Recording& recording,
                           const std::set<std::string>& taken) const;
  std::string choose(const formats::Recording& recording, const std::set<std::string>& taken) const;
  Result<> check_no_twin(const formats::Recording& recording, const std::string& name,
                         bool alone) const;
  Result<> check_named(const formats::Recording& recording) const;
  Result<> check_new(const formats::Recording& recording) const;
  void plan(const formats::Recording& recording);

  const Dataset* dataset_;
  bool any_rate_;
  std::map<std::string, formats::Recording> planned_;  // They have no rows.
};

}  // namespace freezeframe
