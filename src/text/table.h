// Columns lined up for a terminal.
#pragma once

#include <string>
#include <vector>

namespace freezeframe {

class Table {
 public:
  explicit Table(std::vector<std::string> headings) { add(std::move(headings)); }

  void add(std::vector<std::string> row);
  std::size_t size() const { return rows_.size(); }

  // The rows added since the last call. Columns never narrow, so a long table can be printed in
  // pieces.
  std::string take();

 private:
  std::vector<std::vector<std::string>> rows_;
  std::vector<std::size_t> widths_;
};

}  // namespace freezeframe
