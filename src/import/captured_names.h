// Gives the PMUs of many captures their sensors. One capture numbers namesakes in the order in
// which it heard them, which the next need not share.
#pragma once

#include <map>
#include <set>

#include "formats/recording.h"

namespace freezeframe {

class CapturedNames {
 public:
  // `dataset` may be null.
  explicit CapturedNames(const Dataset* dataset) : dataset_(dataset) {}

  // Renames those of one file, and notes any change. The same file again gets the same names.
  // Fails if a PMU could be either of two sensors that gateways write.
  Result<> assign(formats::Contents& contents);

 private:
  std::optional<SensorSpec> find(const std::string& name) const;
  std::string find_renamed(const formats::Recording& recording,
                           const std::set<std::string>& taken) const;
  std::string choose(const formats::Recording& recording, const std::set<std::string>& taken) const;
  Result<> check_no_twin(const formats::Recording& recording, const std::string& name,
                         bool alone) const;

  const Dataset* dataset_;
  std::map<std::string, SensorSpec> planned_;
};

}  // namespace freezeframe
