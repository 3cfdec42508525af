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

  // For a stream, after each row. It takes them at fixed counts, since widths that followed the
  // pages of a read would differ between replicas.
  std::string take_if_full() { return size() >= rows_in_piece ? take() : std::string(); }

 private:
  static constexpr std::size_t rows_in_piece = 1024;

  std::vector<std::vector<std::string>> rows_;
  std::vector<std::size_t> widths_;
};

}  // namespace freezeframe
