#include "gateway/row_writer.h"

#include <algorithm>

namespace freezeframe::gateway {

void RowWriter::start() { rows_ = bytes_ = 0; }

void RowWriter::close() {
  if (rows_ != rows_room_ || bytes_ != bytes_room_) resize(rows_, bytes_);
}

// What it adds is zeroed and may be cut off again, so it adds little.
void RowWriter::grow() {
  resize(std::max(rows_room_, rows_ + rows_ / 4 + 16),
         std::max(bytes_room_, bytes_ + bytes_ / 4 + 512));
}

void RowWriter::resize(std::size_t rows, std::size_t bytes) {
  const auto resize_all = [rows](auto&... columns) { (columns.resize(rows), ...); };
  resize_all(table_.sensor, table_.session, table_.seq, table_.stamp, table_.logical, table_.time,
             table_.flags, table_.layout, table_.offset, tickets_, earlier_);
  table_.values.resize(bytes);
  rows_room_ = rows;
  bytes_room_ = bytes;
}

Record RowWriter::operator[](std::size_t row) const {
  const std::size_t end = row + 1 < rows_ ? table_.offset[row + 1] : bytes_;
  return {{table_.sensor[row], table_.session[row], table_.seq[row]},
          {table_.stamp[row], table_.logical[row]},
          table_.time[row],
          table_.flags[row],
          &table_.layouts[table_.layout[row]],
          {table_.values.data() + table_.offset[row], end - table_.offset[row]}};
}

}  // namespace freezeframe::gateway
