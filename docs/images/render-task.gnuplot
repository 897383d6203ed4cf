# Plots the p50 of `task` from docs/benchmarks.md. In this directory:
#   gnuplot render-task.gnuplot >render-task.svg
$runs <<DATA
"reelfs 0.5.0" 1262  1229 1688
"MooseFS"      1229  1573 1327
"reelfs 0.4.0" 2720 15073 3211
DATA

minimum(a, b, c) = a < b ? (a < c ? a : c) : (b < c ? b : c)
maximum(a, b, c) = -minimum(-a, -b, -c)
median(a, b, c) = a + b + c - minimum(a, b, c) - maximum(a, b, c)

if (!exists("terminal_name")) terminal_name = "svg"
set terminal @terminal_name size 720,260 font "sans-serif,13" background "white"
set title "One render task on seven mounts (lower is better)"
set xlabel "p50 in ms: median and range of three runs, cut at 4,000"
set xrange [0:4000]
set yrange [2.6:-0.6]
set border 3
set tics nomirror
set ytics scale 0
unset key
plot $runs using (0):0:(0):(median($2, $3, $4)):($0 - 0.3):($0 + 0.3):($0 == 0 ? 0x2a78c2 : 0xb4b9c0):ytic(1) \
    with boxxyerror fillstyle solid noborder linecolor rgb variable, \
  $runs using (median($2, $3, $4)):0:(minimum($2, $3, $4)):(maximum($2, $3, $4)) \
    with xerrorbars pointtype -1 linecolor "black", \
  $runs using (0):0:(sprintf("%d", median($2, $3, $4))) with labels left offset 1,0
