#include "frontend/read_classes.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace freezeframe {

std::vector<std::string> classes_left_out(const Reader& reader, const ReadOptions& options) {
  std::vector<std::string> names;
  if (!options.has_read_classes) return names;
  for (const LatenessClass& each : reader.dataset()->all_classes()) {
    if (std::ranges::count(options.classes, each.name) == 0) names.push_back(each.name);
  }
  return names;
}

std::string find_class_notice(const Reader& reader, const ReadOptions& options, Caller caller) {
  const std::vector<std::string> names = classes_left_out(reader, options);
  if (names.empty()) return {};
  return fmt::format(
      "this leaves out the {} '{}', by the dataset's read classes; {} chooses others",
      names.size() == 1 ? "class" : "classes", fmt::join(names, "', '"),
      caller == Caller::command ? "--class" : "`classes`");
}

}  // namespace freezeframe
